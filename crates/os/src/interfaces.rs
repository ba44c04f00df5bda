//! Network interfaces.

use std::io;
use std::os::unix::net::UnixDatagram;

/// The number of the interface that has this name now.
pub fn index_of(interface: &str) -> io::Result<u32> {
    Ok(rustix::net::netdevice::name_to_index(UnixDatagram::unbound()?, interface)?)
}
