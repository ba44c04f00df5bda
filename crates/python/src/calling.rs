//! Running Python code from Rust, on a thread that may be a daemon.
//!
//! Before 3.14, Python ends a daemon thread with `pthread_exit` if it wants the GIL during the exit. That would
//! unwind through Rust's frames, which aborts the process. These calls leave the thread asleep, as 3.14 does.

use std::mem::{forget, transmute};

use pyo3::ffi::{PyObject, PyObject_CallObject};
use pyo3::prelude::*;
use pyo3::types::PyTuple;

type Object = *mut PyObject;

struct SleepsIfUnwound;

impl Drop for SleepsIfUnwound {
    fn drop(&mut self) {
        sleep_for_ever()
    }
}

fn sleep_for_ever() -> ! {
    loop {
        std::thread::park();
    }
}

/// Covers Python code that Rust runs without calling it: any allocation or release may run a `__del__`.
#[inline]
pub fn sleep_if_ended_at_exit() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        thread_local!(static HANDLER: glibc::ExitHandler = glibc::ExitHandler::push());
        _ = HANDLER.try_with(|_| ());
    }
}

/// Other C libraries do not unwind a thread that exits.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod glibc {
    use std::ffi::{c_int, c_void};

    /// Room for `struct _pthread_cleanup_buffer`.
    type Buffer = [usize; 4];

    unsafe extern "C" {
        fn _pthread_cleanup_push(buffer: *mut Buffer, run: extern "C" fn(*mut c_void), argument: *mut c_void);
        fn _pthread_cleanup_pop(buffer: *mut Buffer, runs: c_int);
    }

    /// `pthread_exit` runs a handler once it has unwound past the handler's buffer. One that is not on the stack
    /// counts as passed from the start, so it runs before any of Rust's frames is touched.
    pub struct ExitHandler(*mut Buffer);

    impl ExitHandler {
        pub fn push() -> ExitHandler {
            extern "C" fn run(_: *mut c_void) {
                // SAFETY: it needs no GIL. It is false from the moment that Python starts to end daemon threads.
                if unsafe { pyo3::ffi::Py_IsInitialized() } == 0 {
                    super::sleep_for_ever()
                }
            }
            let buffer = Box::into_raw(Box::default());
            // SAFETY: the buffer stays until it is popped.
            unsafe { _pthread_cleanup_push(buffer, run, std::ptr::null_mut()) };
            ExitHandler(buffer)
        }
    }

    impl Drop for ExitHandler {
        fn drop(&mut self) {
            // SAFETY: this thread pushed it, and is ending.
            unsafe {
                _pthread_cleanup_pop(self.0, 0);
                drop(Box::from_raw(self.0));
            }
        }
    }
}

pub fn call<'py>(
    function: &Bound<'py, PyAny>,
    arguments: impl IntoPyObject<'py, Target = PyTuple, Output = Bound<'py, PyTuple>, Error: Into<PyErr>>,
) -> PyResult<Bound<'py, PyAny>> {
    let arguments = arguments.into_pyobject(function.py()).map_err(Into::into)?;
    let declared: unsafe extern "C" fn(Object, Object) -> Object = PyObject_CallObject;
    // SAFETY: the two differ only in that this one may unwind. The optimiser must not see the declaration.
    let call: unsafe extern "C-unwind" fn(Object, Object) -> Object =
        unsafe { transmute(std::hint::black_box(declared)) };
    let guard = SleepsIfUnwound;
    // SAFETY: the GIL is held, and the arguments are a tuple.
    let made = unsafe { call(function.as_ptr(), arguments.as_ptr()) };
    forget(guard);
    // SAFETY: a call gives a new reference, or null with an exception.
    unsafe { Bound::from_owned_ptr_or_err(function.py(), made) }
}

/// Calls what `module` has under that name.
pub fn call_named<'py>(
    py: Python<'py>,
    (module, name): (&str, &str),
    arguments: impl IntoPyObject<'py, Target = PyTuple, Output = Bound<'py, PyTuple>, Error: Into<PyErr>>,
) -> PyResult<Bound<'py, PyAny>> {
    call(&py.import(module)?.getattr(name)?, arguments)
}
