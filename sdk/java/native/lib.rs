//! The native methods of `clonesafe.Jvm`: the operations on HotSpot that have no Java API.
//!
//! `crates/package/build.rs` compiles this file. It uses neither the JDK's headers nor the standard
//! library, so it builds without a JDK and loads under any C library.
//!
//! Only the JVM calls the exported functions, with the arguments that `Jvm.java` declares. That is
//! their safety precondition.

#![no_std]

mod flags;
mod interface;

use core::ffi::{CStr, c_char, c_void};
use core::ptr::null_mut;

use interface::{Interface, Object, call, jni, jvmti, vm};

const JVMTI_VERSION_1_2: i32 = 0x3001_0200;
const CAN_TAG_OBJECTS: u32 = 1;
const CAN_SUSPEND: u32 = 1 << 20;
const HEAP_OBJECT_EITHER: i32 = 3;
const ITERATION_CONTINUE: i32 = 1;
const CLASS_TAG: i64 = 1;
const INSTANCE_TAG: i64 = 2;

unsafe extern "C" {
    safe fn abort() -> !;
    safe fn clock() -> i64;
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo) -> ! {
    abort()
}

/// Returns a new JVMTI environment, or null if the JVM refuses `capabilities`.
///
/// # Safety
///
/// `env` is the calling thread's JNI environment.
unsafe fn create_tool(env: Interface, capabilities: u32) -> Interface {
    let (mut java_vm, mut tool): (Interface, Interface) = (null_mut(), null_mut());
    let capabilities = [capabilities, 0, 0, 0];
    // SAFETY: Each interface is used only after the call that returns it has succeeded.
    let is_created = unsafe {
        call!(env, jni::GET_JAVA_VM, &raw mut java_vm => i32) == 0
            && call!(java_vm, vm::GET_ENV, &raw mut tool, JVMTI_VERSION_1_2 => i32) == 0
            && call!(tool, jvmti::ADD_CAPABILITIES, capabilities.as_ptr() => i32) == 0
    };
    if is_created { tool } else { null_mut() }
}

/// Tags each loaded class that is or extends one of `types`. Returns 0 on success.
///
/// # Safety
///
/// `env` is the calling thread's JNI environment, `tool` can tag objects, and `types` is a `Class[]`.
unsafe fn tag_classes(env: Interface, tool: Interface, types: Object) -> i32 {
    let (mut count, mut classes) = (0_i32, null_mut::<Object>());
    // SAFETY: `classes` has `count` elements until it is deallocated.
    unsafe {
        let mut error =
            call!(tool, jvmti::GET_LOADED_CLASSES, &raw mut count, &raw mut classes => i32);
        for type_index in 0..call!(env, jni::GET_ARRAY_LENGTH, types => i32) {
            let supertype = call!(env, jni::GET_OBJECT_ARRAY_ELEMENT, types, type_index => Object);
            for class in (0..count).map(|index| *classes.offset(index as isize)) {
                if call!(env, jni::IS_ASSIGNABLE_FROM, class, supertype => bool) {
                    error |= call!(tool, jvmti::SET_TAG, class, CLASS_TAG => i32);
                }
            }
        }
        error | call!(tool, jvmti::DEALLOCATE, classes => i32)
    }
}

extern "C" fn tag_instance(class_tag: i64, _size: i64, tag: &mut i64, _data: *mut c_void) -> i32 {
    if class_tag == CLASS_TAG {
        *tag = INSTANCE_TAG;
    }
    ITERATION_CONTINUE
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Java_clonesafe_Jvm_findInstances(
    env: Interface,
    _class: Object,
    types: Object,
) -> Object {
    // SAFETY: `types` is an array of classes. `objects` has `count` elements until it is deallocated.
    unsafe {
        let tool = create_tool(env, CAN_TAG_OBJECTS);
        if tool.is_null() {
            return null_mut();
        }
        let (callback, none) = (tag_instance as *const c_void, null_mut::<c_void>());
        let mut error = tag_classes(env, tool, types);
        error |= call!(tool, jvmti::ITERATE_OVER_HEAP, HEAP_OBJECT_EITHER, callback, none => i32);
        let (tags, mut count, mut objects) = ([INSTANCE_TAG], 0_i32, null_mut::<Object>());
        error |= call!(tool, jvmti::GET_OBJECTS_WITH_TAGS,
            1_i32, tags.as_ptr(), &raw mut count, &raw mut objects, none => i32);
        let mut array = null_mut();
        if error == 0 {
            let class = call!(env, jni::FIND_CLASS, c"java/lang/Object".as_ptr() => Object);
            array = call!(env, jni::NEW_OBJECT_ARRAY, count, class, none => Object);
        }
        for index in (0..count).filter(|_| !array.is_null()) {
            let object = *objects.offset(index as isize);
            call!(env, jni::SET_OBJECT_ARRAY_ELEMENT, array, index, object => ());
        }
        call!(tool, jvmti::DEALLOCATE, objects => i32);
        call!(tool, jvmti::DISPOSE_ENVIRONMENT => i32);
        array
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Java_clonesafe_Jvm_createSuspender(
    env: Interface,
    _class: Object,
) -> Interface {
    // SAFETY: The JVM passes the calling thread's environment.
    unsafe { create_tool(env, CAN_SUSPEND) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Java_clonesafe_Jvm_setSuspended(
    _env: Interface,
    _class: Object,
    suspender: Interface,
    thread: Object,
    is_suspended: bool,
) -> bool {
    let function_index = match is_suspended {
        true => jvmti::SUSPEND_THREAD,
        false => jvmti::RESUME_THREAD,
    };
    // SAFETY: `suspender` comes from `createSuspender`, and is never disposed.
    unsafe { call!(suspender, function_index, thread => i32) == 0 }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Java_clonesafe_Jvm_makeAccessible(
    env: Interface,
    _class: Object,
    field: Object,
) {
    // SAFETY: `field` is not null. A failed lookup leaves an exception for the caller.
    unsafe {
        let class = call!(env, jni::GET_OBJECT_CLASS, field => Object);
        let (name, signature) = (c"override".as_ptr(), c"Z".as_ptr());
        let field_id = call!(env, jni::GET_FIELD_ID, class, name, signature => *mut c_void);
        if !field_id.is_null() {
            call!(env, jni::SET_BOOLEAN_FIELD, field, field_id, true => ());
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn Java_clonesafe_Jvm_getProcessCpuMicros(_env: Interface, _class: Object) -> i64 {
    clock()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn Java_clonesafe_Jvm_mapFlag(
    env: Interface,
    _class: Object,
    name: Object,
) -> Object {
    // SAFETY: `text` is valid until its release. A flag is static, and the caller knows its size.
    unsafe {
        let text = call!(env, jni::GET_STRING_UTF_CHARS, name, null_mut::<bool>() => *const c_char);
        if text.is_null() {
            return null_mut();
        }
        let address = flags::find_flag(CStr::from_ptr(text));
        call!(env, jni::RELEASE_STRING_UTF_CHARS, name, text => ());
        match address {
            Some(address) => call!(env, jni::NEW_DIRECT_BYTE_BUFFER, address, 4_i64 => Object),
            None => null_mut(),
        }
    }
}
