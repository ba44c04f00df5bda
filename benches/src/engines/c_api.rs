//! C libraries that are loaded at run time, so that building the benchmark needs none of them.

use std::ffi::{CString, c_void};
use std::path::Path;

pub type Handle = *mut c_void;

/// Declares `Api`, with a field for each function of the library whose name is the prefix and the field's.
macro_rules! c_api {
    ($prefix:literal: $($name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        struct Api { $($name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)* }

        impl Api {
            fn load(path: &std::path::Path) -> anyhow::Result<Api> {
                // SAFETY: these are the signatures in the library's header, and it is never unloaded.
                unsafe {
                    let library = Box::leak(Box::new(libloading::Library::new(path)?));
                    Ok(Api { $($name: *library.get(concat!($prefix, stringify!($name)).as_bytes())?,)* })
                }
            }
        }
    };
}
pub(super) use c_api;

pub fn c_path(path: &Path) -> anyhow::Result<CString> {
    Ok(CString::new(path.as_os_str().as_encoded_bytes())?)
}
