//! Messages that wait to be sent, and the order in which their frames go.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::BACKGROUND;
use crate::frame::{Header, Kind, Lane, MAX_OVERHEAD, RECORD};

/// A message up to this size goes ahead of the bulk in other lanes.
const SMALL: usize = 1024;
/// What a queued message costs in memory beyond its body.
const BOOKKEEPING: usize = 64;
/// A cut loses the record that was arriving. So records start at this size, and are at most an eighth of what the
/// link has carried, and a link that is always cut early still gets somewhere.
const FIRST_RECORD: usize = 2048;
/// Bulk in the background gets one frame in so many while other lanes are busy, so that its calls do not go unanswered.
const BACKGROUND_EVERY: u64 = 64;

#[derive(Default)]
pub struct Outbox {
    lanes: BTreeMap<Lane, Queue>,
    frames_sent: u64,
    bytes_sent: usize,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(Header, Bytes)>,
    bytes: usize,
    last_turn: u64,
    /// Whether part of the first message has gone.
    started: bool,
}

impl Outbox {
    pub fn push(&mut self, kind: Kind, channel: u8, body: Bytes) {
        let header = Header { kind, channel, ends_message: true };
        let queue = self.lanes.entry(header.lane()).or_default();
        queue.bytes += body.len() + BOOKKEEPING;
        queue.messages.push_back((header, body));
    }

    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.lanes.get(&lane).map_or(0, |queue| queue.bytes)
    }

    /// Fills `record` with up to one TLS record of frames, and reports each message that it finishes.
    pub fn fill(&mut self, record: &mut Vec<u8>, mut finished: impl FnMut(Header)) {
        let size = (self.bytes_sent / 8).clamp(FIRST_RECORD, RECORD);
        while let Some(room @ 1..) = size.checked_sub(record.len() + MAX_OVERHEAD) {
            self.frames_sent += 1;
            let turn = self.frames_sent;
            let Some(queue) = Outbox::most_urgent(&mut self.lanes, turn) else { return };
            let Some((header, mut body)) = queue.messages.pop_front() else { return };
            let part = body.split_to(room.min(body.len()));
            Header { ends_message: body.is_empty(), ..header }.write(&part, record);
            self.bytes_sent = self.bytes_sent.saturating_add(part.len());
            queue.last_turn = turn;
            queue.bytes -= part.len();
            if body.is_empty() {
                queue.bytes -= BOOKKEEPING;
                finished(header);
                // No part of a record can be read before all of it has come, so a long answer ends one.
                if std::mem::take(&mut queue.started) && header.lane().1 {
                    return;
                }
            } else {
                queue.started = true;
                queue.messages.push_front((header, body));
            }
        }
    }

    /// Channel 0 first, then small messages, then the lane that has waited longest, and last the background.
    fn most_urgent(lanes: &mut BTreeMap<Lane, Queue>, turn: u64) -> Option<&mut Queue> {
        let waiting = lanes.iter_mut().filter_map(|(&(channel, _), queue)| {
            let bulky = queue.messages.front()?.1.len() > SMALL;
            let gives_way = bulky && channel == BACKGROUND && turn - queue.last_turn < BACKGROUND_EVERY;
            Some(((channel != 0, bulky, gives_way, queue.last_turn), queue))
        });
        waiting.min_by_key(|(urgency, _)| *urgency).map(|(_, queue)| queue)
    }
}
