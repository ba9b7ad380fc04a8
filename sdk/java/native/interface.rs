//! The function tables of JNI and JVMTI. Their specifications fix the indexes.

use core::ffi::c_void;

/// A `JNIEnv *`, `JavaVM *` or `jvmtiEnv *`.
pub type Interface = *mut *const *const c_void;
/// A JNI reference.
pub type Object = *mut c_void;

/// Calls a function of `interface`. The arguments and the result must have their specified types.
macro_rules! call {
    (@infer $argument:expr) => { _ };
    ($interface:expr, $index:expr $(, $argument:expr)* => $result:ty) => {{
        let function: unsafe extern "C" fn(Interface $(, call!(@infer $argument))*) -> $result =
            core::mem::transmute_copy(&*(*$interface).add($index));
        function($interface $(, $argument)*)
    }};
}
pub(crate) use call;

pub mod vm {
    pub const GET_ENV: usize = 6;
}

pub mod jni {
    pub const FIND_CLASS: usize = 6;
    pub const IS_ASSIGNABLE_FROM: usize = 11;
    pub const GET_OBJECT_CLASS: usize = 31;
    pub const GET_FIELD_ID: usize = 94;
    pub const SET_BOOLEAN_FIELD: usize = 105;
    pub const GET_STRING_UTF_CHARS: usize = 169;
    pub const RELEASE_STRING_UTF_CHARS: usize = 170;
    pub const GET_ARRAY_LENGTH: usize = 171;
    pub const NEW_OBJECT_ARRAY: usize = 172;
    pub const GET_OBJECT_ARRAY_ELEMENT: usize = 173;
    pub const SET_OBJECT_ARRAY_ELEMENT: usize = 174;
    pub const GET_JAVA_VM: usize = 219;
    pub const NEW_DIRECT_BYTE_BUFFER: usize = 229;
}

/// Each index is the specification's position minus 1.
pub mod jvmti {
    pub const SUSPEND_THREAD: usize = 4;
    pub const RESUME_THREAD: usize = 5;
    pub const DEALLOCATE: usize = 46;
    pub const GET_LOADED_CLASSES: usize = 77;
    pub const SET_TAG: usize = 106;
    pub const ITERATE_OVER_HEAP: usize = 110;
    pub const GET_OBJECTS_WITH_TAGS: usize = 113;
    pub const DISPOSE_ENVIRONMENT: usize = 126;
    pub const ADD_CAPABILITIES: usize = 141;
}
