//! Thousands of devices that leave one depot name the same few ledgers. The peers are asked about each for all of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use larch_tree::Hash;
use tokio::time::Instant;
use tracing_mutex::parkinglot::Mutex;

use crate::Result;

/// A peer that lacked a ledger may have it by then.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// When the peers were last asked about each ledger. The lock is held while they are.
#[derive(Default)]
pub struct Inquiries(Mutex<BTreeMap<Hash, Arc<tokio::sync::Mutex<Asked>>>>);

/// The start and the end of the asking.
type Asked = Option<[Instant; 2]>;

impl Inquiries {
    /// Runs `asking`, unless that has lately been done for `root`, and no peer's link has opened since.
    pub async fn once(
        &self,
        root: Hash,
        newest_link: Option<Instant>,
        asking: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let is_fresh = |asked: &Asked| asked.is_some_and(|[_, ended]| ended.elapsed() < ASK_AGAIN_AFTER);
        let turn = {
            let mut all = self.0.lock();
            if !all.contains_key(&root) {
                all.retain(|_, it| Arc::strong_count(it) > 1 || it.try_lock().is_ok_and(|it| is_fresh(&it)));
            }
            all.entry(root).or_default().clone()
        };
        let mut asked = turn.lock().await;
        if !is_fresh(&asked) || newest_link >= asked.map(|[began, _]| began) {
            let began = Instant::now();
            asking.await?;
            *asked = Some([began, Instant::now()]);
        }
        Ok(())
    }
}
