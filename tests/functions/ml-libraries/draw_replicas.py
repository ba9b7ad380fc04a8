import ctypes

pytorch, tensorflow = map(ctypes.CDLL, ("./libtorch_cpu.so", "./libtensorflow_framework.so"))
functions = {
    "pytorch_state": pytorch.draw_from_engine,
    "pytorch_cached_normal": pytorch.draw_normal,
    "pytorch_initial_seed": pytorch.get_initial_seed,
    "tensorflow_kernel": tensorflow.draw_from_kernel,
    "tensorflow_adapter": tensorflow.draw_from_adapter,
    "tensorflow_constant": tensorflow.draw_from_constant_kernel,
    "tensorflow_source": tensorflow.draw_from_source,
}
for function in functions.values():
    function.restype = ctypes.c_uint64


def draw_values() -> dict[str, object]:
    return {name: function() for name, function in functions.items()}
