import torch

import clonesafe

generators = {
    "default": torch.default_generator,
    "new": torch.Generator(),
    "seeded": torch.Generator().manual_seed(7),
    "exempt": clonesafe.exempt_from_reseeding(torch.Generator().manual_seed(7)),
}


def draw_values() -> dict[str, object]:
    values: dict[str, object] = {"pytorch_initial_seed": torch.initial_seed()}
    for name, generator in generators.items():
        values[f"pytorch_{name}"] = torch.rand(8, generator=generator).tolist()
        normal = torch.randn(1, dtype=torch.float64, generator=generator)
        values[f"pytorch_{name}_cached_normal"] = normal.item()
    return values
