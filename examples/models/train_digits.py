"""Trains the network of convolutional_network.py and writes digits.onnx. It needs PyTorch."""

from pathlib import Path

import torch
from sklearn.datasets import load_digits
from torch import nn

torch.manual_seed(0)
digits = load_digits()
images = torch.tensor(digits.images, dtype=torch.float32).unsqueeze(1)
labels = torch.tensor(digits.target)
network = nn.Sequential(
    nn.Conv2d(1, 4, 3), nn.ReLU(), nn.AvgPool2d(2), nn.Flatten(), nn.Linear(36, 10)
)
optimizer = torch.optim.Adam(network.parameters(), 0.01, weight_decay=0.01)
for _ in range(1000):
    optimizer.zero_grad()
    nn.functional.cross_entropy(network(images[:1400]), labels[:1400]).backward()
    optimizer.step()
print(
    "held-out accuracy", (network(images[1400:]).argmax(1) == labels[1400:]).float().mean().item()
)
torch.onnx.export(
    network.eval(),
    (images[:1],),
    Path(__file__).with_name("digits.onnx"),
    input_names=["image"],
    output_names=["logit"],
    dynamic_axes={"image": {0: "batch"}},
    dynamo=False,
)
