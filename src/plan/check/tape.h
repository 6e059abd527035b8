// The steps of one run of a task, in the terms of ckks::Observer.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <variant>
#include <vector>

#include "ckks/evaluator/key_switch.h"
#include "plan/check/linear_check.h"

namespace keylease::plan {

struct Tape {
  // An index into `node_primes`: one polynomial that an operation yields.
  using Node = uint32_t;
  // An operand that gets no weights.
  static constexpr Node kNoNode = std::numeric_limits<Node>::max();

  // Each `index` is into the section's list for that kind of operation.
  struct Input {
    size_t index;
  };
  // One term for each operand. Without a node, its operand is the constant 1.
  struct Sum {
    struct Term {
      // For each prime of the result.
      std::vector<uint64_t> factors;
      const ckks::Plaintext* plaintext;
    };
    std::vector<Term> terms;
  };
  struct Remainder {
    size_t index;
    ckks::PrimeSet divisor;
  };
  struct Switch {
    // The first operands. The remainders of the digits follow them.
    enum Operand : size_t { kFirstAddend, kSecondAddend, kSwitched, kDecomposed, kFirstDigit };

    struct Rotation {
      // Null for the unswitched input.
      const ckks::BoundKey* key;
      std::vector<ckks::SwitchSchedule::Use> uses;
    };
    ckks::DigitSplit split;
    // Of the addends and the switched polynomial.
    ckks::Basis input_basis;
    std::vector<Rotation> rotations;
  };
  struct Product {
    size_t index;
  };
  struct OutputLimb {
    size_t index;
    size_t prime_index;
    ckks::LimbForm form;
  };

  struct Operation {
    SectionIndex section;
    std::vector<Node> operands;
    // The results are consecutive nodes.
    Node first_result = 0;
    size_t result_count = 0;
    std::variant<Input, Sum, Remainder, Switch, Product, OutputLimb> details;
  };

  std::vector<Operation> operations;
  std::vector<ckks::PrimeSet> node_primes;
  // With every list at its final size, but without weights.
  std::vector<CheckSection> sections;

  // What the operations point to. A key's entry is its header and limb count.
  std::map<std::pair<const void*, uint32_t>, ckks::BoundKey> keys;
  std::map<const ckks::Plaintext*, std::shared_ptr<const ckks::Plaintext>> plaintexts;
};

}  // namespace keylease::plan
