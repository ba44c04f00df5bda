//! Locks on single bytes of a simulated file or directory.

use std::io;
use std::ops::Range;

use super::file::MemoryFile;
use super::state::State;
use crate::disk::{ByteLocks, Lock};

impl MemoryFile {
    fn others_locks(&self, state: &State, bytes: Range<u64>) -> Vec<Lock> {
        let others =
            state.handles.iter().filter(|(id, other)| **id != self.handle && other.file == self.file);
        others.flat_map(|(_, other)| other.bytes.range(bytes.clone()).map(|(_, lock)| *lock)).collect()
    }

    fn take_byte(&self, state: &mut State, byte: u64, kind: Lock) -> bool {
        let is_free =
            self.others_locks(state, byte..byte + 1).iter().all(|other| [kind, *other] == [Lock::Shared; 2]);
        if let Some(handle) = state.handles.get_mut(&self.handle).filter(|_| is_free) {
            handle.bytes.insert(byte, kind);
        }
        is_free
    }
}

impl ByteLocks for MemoryFile {
    fn lock(&self, byte: u64) -> io::Result<()> {
        self.wait_until(|state| self.take_byte(state, byte, Lock::Exclusive))
    }

    fn try_lock(&self, byte: u64, kind: Lock) -> io::Result<bool> {
        Ok(self.take_byte(&mut *self.state()?, byte, kind))
    }

    fn unlock(&self, byte: u64) -> io::Result<()> {
        if let Some(handle) = self.disk.machine.state.lock().handles.get_mut(&self.handle) {
            handle.bytes.remove(&byte);
        }
        self.disk.machine.locks_changed.notify_all();
        Ok(())
    }

    fn is_held_by_another(&self, bytes: Range<u64>) -> io::Result<bool> {
        Ok(!self.others_locks(&*self.state()?, bytes).is_empty())
    }
}
