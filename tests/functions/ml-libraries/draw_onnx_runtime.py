import struct

import numpy
import onnxruntime

FLOAT, INT32, BOOL = 1, 6, 9
INPUTS = {
    "x": (FLOAT, numpy.full((64, 2), 0.5, numpy.float32)),
    "ratio": (FLOAT, numpy.array(0.5, numpy.float32)),
    "is_training": (BOOL, numpy.array(True)),
}


def encode_integer(value: int) -> bytes:
    return (
        bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_integer(value >> 7)
    )


def encode_message(*fields: tuple[int, object]) -> bytes:
    """Encode the numbered fields of a message of onnx.proto."""
    output = b""
    for number, value in fields:
        if isinstance(value, int):
            output += encode_integer(number << 3) + encode_integer(value)
        elif isinstance(value, float):
            output += encode_integer(number << 3 | 5) + struct.pack("<f", value)
        else:
            data = value.encode() if isinstance(value, str) else value
            output += encode_integer(number << 3 | 2) + encode_integer(len(data)) + data
    return output


def encode_value_info(name: str, element_type: int) -> bytes:
    return encode_message((1, name), (2, encode_message((1, encode_message((1, element_type))))))


def create_session(
    operator: str, inputs: list[str], outputs: dict[str, int], *attributes: bytes
) -> onnxruntime.InferenceSession:
    node = encode_message(
        *((1, name) for name in inputs),
        *((2, name) for name in outputs),
        (4, operator),
        *((5, attribute) for attribute in attributes),
    )
    graph = encode_message(
        (1, node),
        (2, operator),
        *((11, encode_value_info(name, kind)) for name, (kind, _) in INPUTS.items()),
        *((12, encode_value_info(*output)) for output in outputs.items()),
    )
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    model = encode_message((1, 8), (7, graph), (8, encode_message((2, 17))))
    return onnxruntime.InferenceSession(model, options)


shape = encode_message((1, "shape"), (8, 8), (20, 7))
constant_seed = encode_message((1, "seed"), (2, 7.0), (20, 1))
sessions = {
    "uniform": create_session("RandomUniform", [], {"y": FLOAT}, shape),
    "normal": create_session("RandomNormal", [], {"y": FLOAT}, shape),
    "uniform_like": create_session("RandomUniformLike", ["x"], {"y": FLOAT}),
    "normal_like": create_session("RandomNormalLike", ["x"], {"y": FLOAT}),
    "multinomial": create_session("Multinomial", ["x"], {"y": INT32}),
    "bernoulli": create_session("Bernoulli", ["x"], {"y": FLOAT}),
    "dropout": create_session("Dropout", list(INPUTS), {"y": FLOAT, "mask": BOOL}),
    "constant": create_session("RandomUniformLike", ["x"], {"y": FLOAT}, constant_seed),
}


def draw_values() -> dict[str, object]:
    arrays = {name: array for name, (_, array) in INPUTS.items()}
    new_session = create_session("RandomUniformLike", ["x"], {"y": FLOAT})
    return {
        f"onnx_{name}": session.run(["y"], arrays)[0].ravel().tolist()
        for name, session in {**sessions, "new_session": new_session}.items()
    }
