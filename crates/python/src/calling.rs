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
        loop {
            std::thread::park();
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
