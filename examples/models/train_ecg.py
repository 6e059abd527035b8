"""Trains the network of ecg_network.py and writes ecg.onnx. It needs PyTorch and onnxscript."""

from pathlib import Path

import torch
from harness import draw_beats
from torch import nn

torch.manual_seed(0)
beats, classes = map(torch.tensor, draw_beats(3000, seed=0))
network = nn.Sequential(
    *(nn.Conv1d(1, 8, 7, padding=3), nn.ReLU(), nn.MaxPool1d(2)),
    *(nn.Conv1d(8, 16, 5, padding=2), nn.ReLU(), nn.MaxPool1d(2)),
    *(nn.Flatten(), nn.Linear(16 * 32, 3)),
)
optimizer = torch.optim.Adam(network.parameters(), 0.002)
for indexes in torch.randperm(2500).repeat(6).split(100):
    optimizer.zero_grad()
    nn.functional.cross_entropy(network(beats[indexes]), classes[indexes]).backward()
    optimizer.step()
print(
    "held-out accuracy", (network(beats[2500:]).argmax(1) == classes[2500:]).float().mean().item()
)
program = torch.onnx.export(
    nn.Sequential(network, nn.Softmax(dim=1)).eval(),
    (beats[:1],),
    input_names=["beat"],
    output_names=["probability"],
    dynamic_shapes=[{0: "batch"}],
)
model = program.model_proto
# The exporter's notes have the paths of this machine.
for item in (model.graph, *model.graph.node):
    del item.metadata_props[:]
Path(__file__).with_name("ecg.onnx").write_bytes(model.SerializeToString())
