// Scores a table of patients in one job, and then a single patient.
// Usage: risk_score HOME_DIRECTORY, with a new home from `keylease tenant create`.
#include <keylease/client.h>

#include <chrono>
#include <iostream>
#include <string>
#include <vector>

namespace {

constexpr char kCircuitJson[] = R"({
  "name": "diabetes_risk",
  "inputs": [{"name": "x", "length": 3, "columns": ["age", "bmi", "hba1c"],
              "min": [18, 10, 3], "max": [100, 70, 20]}],
  "nodes": [
    {"name": "z", "op": "affine", "inputs": ["x"], "weights": [[0.03, 0.05, 0.4]], "bias": [-6]},
    {"name": "risk", "op": "sigmoid", "inputs": ["z"]}
  ],
  "outputs": ["risk"]
})";

void PrintResult(const keylease::Result& result) {
  for (const std::vector<double>& row : result.rows) {
    std::cout << result.columns[0] << " " << row[0] << " +/- " << result.error_bounds[0] << "\n";
  }
}

void ScorePatients(const keylease::Client& client) {
  const std::string circuit_name = client.RegisterCircuit(kCircuitJson);
  client.GenerateKeys();

  const keylease::Table patients{.columns = {"patient", "hba1c", "age", "bmi"},
                                 .rows = {{"A17", 5.2, 34.0, 22.5}, {"B04", 8.9, 71.0, 31.0}}};
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(5);
  PrintResult(client.Run(circuit_name, patients,
                         {.deadline = deadline, .idempotency_key = "ward-3/first-round"}));

  // A service shares one scorer between its threads.
  const keylease::Scorer scorer = client.CreateScorer(circuit_name);
  PrintResult(scorer.Score({{"age", 58.0}, {"bmi", 27.0}, {"hba1c", 6.4}}, {.deadline = deadline}));
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: risk_score HOME_DIRECTORY\n";
    return 2;
  }
  try {
    ScorePatients(keylease::Client(argv[1]));
  } catch (const keylease::Error& error) {
    std::cerr << error.what() << (error.IsRetryable() ? " (a retry may succeed)\n" : "\n");
    return 1;
  }
}
