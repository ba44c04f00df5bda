use super::*;

const TICK: Duration = Duration::from_millis(100);
const ROUND_TRIP: Duration = Duration::from_millis(600);

/// A path with no queue, and a sender that goes as fast as it may, as BBR does while it looks for the rate.
struct Path {
    governor: Governor,
    last: Sample,
    /// Packets sent in each tick of the last round trip.
    flying: VecDeque<f64>,
    delivered: f64,
    resent: f64,
    pace: f64,
    restarts: u32,
}

impl Path {
    fn new(round_trip: Duration) -> Path {
        let at = Instant::now();
        let last = Sample {
            at,
            delivered: 0,
            resent: 0,
            packet_bytes: 1,
            round_trip,
            shortest_round_trip: round_trip,
            is_busy: true,
        };
        let (governor, flying) = (Governor::new(at), vec![0.0; 6].into());
        Path { governor, last, flying, delivered: 0.0, resent: 0.0, pace: f64::INFINITY, restarts: 0 }
    }

    /// Runs at these packets a second, and gives the pace at the end over what the path carries.
    fn run(&mut self, seconds: u32, carries: f64, offered: f64) -> f64 {
        for _ in 0..seconds * 10 {
            self.flying.push_back(self.pace.min(offered) / 10.0);
            let sent = self.flying.pop_front().unwrap_or(0.0);
            self.delivered += sent.min(carries / 10.0);
            self.resent += (sent - carries / 10.0).max(0.0);
            self.last.at += TICK;
            // The kernel's counts wrap.
            self.last.delivered = (self.delivered as u32).wrapping_sub(1000);
            (self.last.resent, self.last.is_busy) = (self.resent as u32, offered > carries.min(self.pace));
            let orders = self.governor.observe(self.last);
            self.pace = orders.pace.unwrap_or(f64::INFINITY);
            self.restarts += u32::from(orders.restart);
        }
        self.pace / carries
    }
}

#[test]
fn the_pace_follows_a_link_that_slows_or_speeds_up() {
    let mut path = Path::new(ROUND_TRIP);
    for carries in [170.0, 40.0, 170.0, 1700.0] {
        let pace = path.run(25, carries, 3.0 * carries);
        assert!((1.0..1.2).contains(&pace), "{pace} at {carries}");
    }
}

#[test]
fn a_sender_with_little_to_send_keeps_its_pace() {
    let mut path = Path::new(ROUND_TRIP);
    path.run(10, 170.0, 500.0);
    assert!((1.0..1.2).contains(&path.run(100, 170.0, 5.0)));
}

#[test]
fn bbr_times_the_path_again_only_if_it_may_have_changed() {
    let mut path = Path::new(ROUND_TRIP);
    path.run(60, 170.0, 500.0);
    assert_eq!(path.restarts, 7);
    path.last.round_trip *= 2;
    path.run(60, 170.0, 500.0);
    assert_eq!(path.restarts, 8);
}

#[test]
fn a_short_path_is_left_alone() {
    let mut path = Path::new(Duration::from_millis(50));
    assert_eq!((path.run(60, 170.0, 500.0), path.restarts), (f64::INFINITY, 0));
}

/// Otherwise a link too slow for a whole record in the time that counts as silence could never get past its greeting.
#[tokio::test]
async fn after_only_small_records_each_part_of_a_long_one_is_read_as_it_comes() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut sender = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut receiver = crate::socket::Socket::new(listener.accept().await.unwrap().0).unwrap();
    for part in [&[23, 3, 3, 0, 1, 9][..], &[23, 3, 3, 64, 0, 9], &[9; 500], &[9; 500]] {
        let mut buffer = [0; 2000];
        let reading = tokio::time::timeout(Duration::from_secs(15), receiver.read(&mut buffer));
        let (read, written) = tokio::join!(biased; reading, sender.write_all(part));
        written.unwrap();
        assert_eq!(read.expect("the link seemed silent").unwrap(), part.len());
    }
}
