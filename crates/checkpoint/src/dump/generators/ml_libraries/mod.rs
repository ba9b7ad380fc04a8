//! Finds the native generators of machine learning libraries.
//!
//! XGBoost and LightGBM need no search, because each training starts from a constant seed.

mod cpp_objects;
mod numba;
mod onnx_runtime;
mod pytorch;
mod tensorflow;

use std::fs::File;
use std::io;

use super::Generator;
use crate::dump::modules::Modules;
use crate::format::ProcessImage;

pub(super) fn find_generators(
    memory: &File,
    modules: &Modules,
    image: &ProcessImage,
) -> io::Result<Vec<Generator>> {
    let mut generators = numba::find_generators(memory, modules, &image.threads);
    generators.extend(onnx_runtime::find_generators(
        memory,
        modules,
        &image.mappings,
    )?);
    generators.extend(pytorch::find_generators(memory, modules, &image.mappings)?);
    generators.extend(tensorflow::find_generators(
        memory,
        modules,
        &image.mappings,
    )?);
    Ok(generators)
}
