// Times the schedules of the benchmark's circuits on arbitrary residues, on several threads with
// their own keys. Reads a workload name per line, and prints the mean thread CPU microseconds.
// Usage: turns THREAD_COUNT KEY_STORAGE
#include <fmt/format.h>

#include <deque>
#include <iostream>
#include <map>
#include <thread>

#include "ckks/evaluator/evaluator.h"
#include "ckks/kernels/limb_kernels.h"
#include "ckks/keys/key_writer.h"

using namespace keylease;
using namespace keylease::ckks;
using Job = std::function<void()>;

KeyStorage storage;
const std::string kSeed(32, 's');
PrimeSet Prefix(size_t count, PrimeSet others = {}) { return PrimeSet::MakePrefix(count) | others; }

struct Ring {
  explicit Ring(const char* name) : context(Context::FromName(name).value()) {}
  BoundKey MakeKey(const v1::KeySlice& slice) const {
    v1::KeyHeader header;
    header.mutable_identity()->set_parameters_digest(parameters.GetDigest());
    *header.mutable_slice() = slice;
    header.set_seed(kSeed);
    KeyWriter writer = KeyWriter::Create(context, header).value();
    const KeySwitchShape shape = GetKeyShape(parameters, slice);
    for (size_t index = 0; index < shape.digits.size(); ++index)
      writer.SetDigit(index, {ExpandSeed(*context, kSeed, index, shape.GetBasis())});
    const SerializedKey key = std::move(writer).Finish();
    return ResidentKey::Load(context, header.identity(), key.entry, key.bytes, storage)
        .value()
        ->Bind(header.identity(), key.entry.key_digest(), slice)
        .value();
  }
  BoundKey MakeKey(v1::KeyRole role, uint32_t element, const KeySwitchShape& shape) const {
    return MakeKey(MakeHybridSlice(parameters, role, element, shape));
  }
  KeySwitchShape MakeShape(PrimeSet data, PrimeSet kept, size_t special_count,
                           size_t digit_count) const {
    KeySwitchShape shape{std::vector<PrimeSet>(digit_count), kept - data};
    for (size_t index : data) {
      PrimeSet& digit = shape.digits[data.GetPosition(index) % digit_count];
      digit = digit | PrimeSet{index};
    }
    for (size_t index : parameters.GetPool() - data)
      if (shape.special.GetCount() < special_count) shape.special = shape.special | PrimeSet{index};
    return shape;
  }
  Ciphertext MakeInput(PrimeSet primes, size_t count = 2) const {
    Ciphertext input{{}, 1};
    for (size_t index = 0; index < count; ++index)
      input.polynomials.push_back(ExpandSeed(*context, kSeed, index, {primes}));
    return input;
  }
  Plaintext MakeWeights(const Basis& basis, bool is_compact = true) const {
    std::vector<double> values(parameters.GetSlotCount(), 0.5);
    values[3] = 1e6;
    return (is_compact ? EncodePeriodic(*context, values, {1, basis})
                       : Encode(*context, std::span<const double>(values), {1, basis}))
        .value();
  }
  std::shared_ptr<const Context> context;
  const Parameters& parameters = context->GetParameters();
  Evaluator evaluator{context};
  std::deque<BoundKey> keys;
  std::deque<Plaintext> plaintexts;
};

void Divide(const Ring& ring, Ciphertext& value, PrimeSet kept) {
  if (!ring.evaluator.DivideInPlace(value, kept).ok()) abort();
  value.scale = 1;
}
void Send(const Ring& ring, const Ciphertext& value, uint32_t period, uint32_t c0_bits,
          uint32_t c1_bits) {
  SerializeCompactCiphertext(
      *ring.context, value,
      {{period, 1, uint32_t(ring.parameters.GetRingDegree())}, c0_bits, c1_bits});
}

Job MakeDeep() {
  Ring& ring = *new Ring("pool-32768");
  const std::vector<PrimeSet> bases = {
      Prefix(10, {16}), Prefix(10), Prefix(8, {17}), Prefix(8),           Prefix(7), Prefix(6),
      Prefix(5),        Prefix(4),  Prefix(3),       Prefix(1, {16, 17}), Prefix(1)};
  const size_t counts[10][2] = {{6, 2}, {5, 2}, {5, 2}, {7, 1}, {7, 1},
                                {5, 1}, {5, 1}, {3, 1}, {4, 1}, {1, 1}};
  std::vector<std::vector<RotationTerm>> terms(5);
  std::vector<std::array<const BoundKey*, 2>> cubic_keys;
  for (size_t step = 0; step < 10; ++step) {
    const KeySwitchShape shape =
        ring.MakeShape(bases[step], bases[step + 1], counts[step][0], counts[step][1]);
    if (step % 2) {
      cubic_keys.push_back(
          {&ring.keys.emplace_back(ring.MakeKey(v1::KEY_ROLE_RELINEARIZATION, 0, shape)),
           &ring.keys.emplace_back(ring.MakeKey(v1::KEY_ROLE_CUBIC_RELINEARIZATION, 0, shape))});
      continue;
    }
    for (int index = 0; index < 12; ++index)
      terms[step / 2].push_back(
          {index ? &ring.keys.emplace_back(
                       ring.MakeKey(v1::KEY_ROLE_ROTATION,
                                    ring.parameters.GetGaloisElement(64 * index * index), shape))
                 : nullptr,
           &ring.plaintexts.emplace_back(ring.MakeWeights(shape.GetBasis()))});
  }
  return [=, &ring, input = new Ciphertext(ring.MakeInput(bases[0]))] {
    Ciphertext value;
    for (size_t layer = 0; layer < 5; ++layer) {
      value =
          std::move(ring.evaluator.SumRotations(layer ? value : *input, terms[layer]).value()[0]);
      Divide(ring, value, bases[2 * layer + 1]);
      Ciphertext square = ring.evaluator.Multiply(value, value).value();
      ring.evaluator.AddScalarInPlace(square, -3).IgnoreError();
      value = ring.evaluator
                  .RelinearizeCubic(ring.evaluator.Multiply(square, value).value(),
                                    *cubic_keys[layer][0], *cubic_keys[layer][1])
                  .value();
      Divide(ring, value, bases[2 * layer + 2]);
    }
    Send(ring, value, 1, 30, 37);
  };
}

Job MakeRisk() {
  Ring& ring = *new Ring("pool-16384");
  const std::vector<PrimeSet> bases = {Prefix(4, {6, 7}), Prefix(6), Prefix(5), Prefix(4),
                                       Prefix(3),         Prefix(2), Prefix(1)};
  const size_t counts[6][2] = {{3, 2}, {2, 2}, {4, 1}, {3, 1}, {3, 1}, {0, 2}};
  std::vector<std::vector<RotationTerm>> terms(3, {{}});
  std::vector<const BoundKey*> keys;
  for (size_t step = 0; step < 6; ++step) {
    const KeySwitchShape shape =
        ring.MakeShape(bases[step], bases[step + 1], counts[step][0], counts[step][1]);
    ring.plaintexts.push_back(ring.MakeWeights({bases[step]}, step > 0));
    if (step) {
      keys.push_back(&ring.keys.emplace_back(ring.MakeKey(v1::KEY_ROLE_RELINEARIZATION, 0, shape)));
      continue;
    }
    for (int index = 0; index < 9; ++index)
      terms[index / 3].push_back({&ring.keys.emplace_back(ring.MakeKey(
          v1::KEY_ROLE_ROTATION, ring.parameters.GetGaloisElement(256 * (index + 1)), shape))});
  }
  return [=, &ring, input = new Ciphertext(ring.MakeInput(bases[0]))] {
    Ciphertext value = ring.evaluator.MultiplyPlaintext(*input, ring.plaintexts[0]).value();
    for (const auto& stage : terms)
      value = std::move(ring.evaluator.SumRotations(value, stage).value()[0]);
    Divide(ring, value, bases[1]);
    for (size_t step = 1; step < 6; ++step) {
      ring.evaluator.AddPlaintextInPlace(value, ring.plaintexts[step]).IgnoreError();
      value =
          ring.evaluator.Relinearize(ring.evaluator.Multiply(value, value).value(), *keys[step - 1])
              .value();
      Divide(ring, value, bases[step + 1]);
    }
    Send(ring, value, 32, 30, 36);
  };
}

Job MakeMatrix() {
  Ring& ring = *new Ring("pool-4096");
  for (int index = 1; index < 16; ++index)
    ring.keys.push_back(ring.MakeKey(v1::KEY_ROLE_ROTATION, 1 + 512 * index, {{{0}}, {1}}));
  auto& inputs = *new std::deque<Ciphertext>;
  for (int index = 0; index < 4; ++index) inputs.push_back(ring.MakeInput({0}));
  std::vector<PlaintextProduct> products;
  for (int index = 0; index < 256; ++index)
    products.push_back(
        {&inputs[index % 4], &ring.plaintexts.emplace_back(ring.MakeWeights({Prefix(1)}, false))});
  return [=, &ring] {
    for (size_t output = 0; output < 4; ++output) {
      Ciphertext sum =
          ring.evaluator.SumProducts(std::span(products).subspan(64 * output, 4)).value();
      for (size_t index = 1; index < 16; ++index)
        ring.evaluator
            .AddInPlace(sum, ring.evaluator
                                 .Rotate(ring.evaluator
                                             .SumProducts(std::span(products).subspan(
                                                 64 * output + 4 * index, 4))
                                             .value(),
                                         ring.keys[index - 1])
                                 .value())
            .IgnoreError();
      Divide(ring, sum, {0});
      Send(ring, sum, 1, 27, 33);
    }
  };
}

// Three weighted rotations and a relinearization, with chain keys on 10 limbs.
Job MakeChain() {
  Ring& ring = *new Ring("full");
  std::vector<RotationTerm> terms;
  v1::KeySlice slice;
  slice.set_limb_count(10);
  slice.set_role(v1::KEY_ROLE_RELINEARIZATION);
  ring.keys.push_back(ring.MakeKey(slice));
  slice.set_role(v1::KEY_ROLE_ROTATION);
  for (int index = 1; index < 4; ++index) {
    slice.set_galois_element(ring.parameters.GetGaloisElement(64 * index));
    terms.push_back(
        {&ring.keys.emplace_back(ring.MakeKey(slice)),
         &ring.plaintexts.emplace_back(ring.MakeWeights(ring.parameters.GetChainBasis(10, true)))});
  }
  return [=, &ring, input = new Ciphertext(ring.MakeInput(Prefix(10)))] {
    Ciphertext value = std::move(ring.evaluator.SumRotations(*input, terms).value()[0]);
    Divide(ring, value, Prefix(9));
    value = ring.evaluator
                .Relinearize(ring.evaluator.Multiply(value, value).value(), ring.keys[0],
                             DigitWidth::kTwoPrimes)
                .value();
    Divide(ring, value, Prefix(8));
  };
}

// 100 transforms of one cached limb.
Job MakeTransforms(size_t prime_index, bool is_forward) {
  Ring& ring = *new Ring("full");
  return [=, &ring, input = new Ciphertext(ring.MakeInput({prime_index}))] {
    const LimbKernels& kernels = ring.context->GetKernels(prime_index);
    uint64_t* source = input->polynomials[0].GetLimb(prime_index).data();
    uint64_t* target = input->polynomials[1].GetLimb(prime_index).data();
    for (int round = 0; round < 100; ++round)
      is_forward
          ? kernels.ForwardNtt(reinterpret_cast<int64_t*>(source), kernels.GetModulus().GetValue(),
                               32768, Reduction::kLazy, target)
          : kernels.InverseNtt(source, reinterpret_cast<int64_t*>(target));
  };
}

double GetThreadMicroseconds() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

int main(int, char** arguments) {
  const size_t thread_count = atoi(arguments[1]);
  storage = ParseKeyStorage(arguments[2]).value();
  const std::map<std::string, std::function<Job()>> factories = {
      {"deep", MakeDeep},
      {"risk", MakeRisk},
      {"matrix", MakeMatrix},
      {"chain", MakeChain},
      {"forward50", [] { return MakeTransforms(0, true); }},
      {"inverse50", [] { return MakeTransforms(0, false); }},
      {"forward45", [] { return MakeTransforms(1, true); }},
      {"inverse45", [] { return MakeTransforms(1, false); }}};
  std::vector<std::map<std::string, Job>> jobs(thread_count);
  for (std::string name; std::cin >> name;) {
    std::vector<double> times(thread_count);
    std::vector<std::jthread> threads;
    for (size_t index = 0; index < thread_count; ++index)
      threads.emplace_back([&, index] {
        Job& job = jobs[index][name];
        if (!job) job = factories.at(name)();
        const double start = GetThreadMicroseconds();
        job();
        times[index] = GetThreadMicroseconds() - start;
      });
    threads.clear();
    double sum = 0;
    for (double time : times) sum += time;
    std::cout << sum / thread_count << std::endl;
  }
}
