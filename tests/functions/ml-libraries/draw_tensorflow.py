import keras
import tensorflow as tf

generator = tf.random.Generator.from_non_deterministic_state()
draw_in_graph = tf.function(lambda: tf.random.normal([8]))
dropout = keras.layers.Dropout(0.5)
dataset = tf.data.Dataset.range(64).shuffle(64).batch(64)


def draw_values() -> dict[str, object]:
    tensors = {
        "eager": tf.random.uniform([8]),
        "graph": draw_in_graph(),
        "new_graph": tf.function(lambda: tf.random.normal([8]))(),
        "shuffle": tf.random.shuffle(tf.range(64)),
        "generator": generator.normal([8]),
        "global_generator": tf.random.get_global_generator().normal([8]),
        "dataset": next(iter(dataset)),
        "keras_global": keras.random.normal([8]),
        "keras_dropout": dropout(tf.ones(64), training=True),
    }
    return {f"tensorflow_{name}": tensor.numpy().tolist() for name, tensor in tensors.items()}
