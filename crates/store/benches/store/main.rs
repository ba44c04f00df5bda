//! Measures the store alone, on the reference workload: `cargo bench -p larch-store -- [KEYS [PART]...]`.
//! The parts are `reads`, `cold`, `saves`, `nights` and `records`. Data goes under `TMPDIR`, and every answer is checked.

mod bench;
mod cold;
mod nights;
mod reads;
mod records;
mod saves;

use anyhow::Result;
use bench::Bench;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let bench = Bench::import(arguments.first().map_or(Ok(5_000_000), |keys| keys.parse())?)?;
    let parts = [
        ("reads", reads::run as fn(&Bench) -> Result<()>),
        ("cold", cold::run),
        ("saves", saves::run),
        ("nights", nights::run),
        ("records", records::run),
    ];
    for (name, run) in parts {
        if arguments.len() < 2 || arguments.iter().any(|argument| argument == name) {
            run(&bench)?;
        }
    }
    Ok(())
}
