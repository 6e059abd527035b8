// Batches, row labels and column matching.
#include <fmt/format.h>

#include "client/records/batch.h"
#include "client/records/column_matching.h"
#include "python/bindings/callbacks.h"

namespace keylease::python {
namespace {

using client::Batch;
using client::LabelColumn;
using client::MemoryBatch;
using client::RowLabels;
using Texts = std::vector<std::string>;
using IntegerArray = nb::ndarray<const int64_t, nb::ndim<1>, nb::c_contig, nb::device::cpu>;

// A file's identifiers need not be UTF-8. This error handler maps any bytes to a str and back.
constexpr char kErrorHandler[] = "surrogateescape";

nb::str DecodeText(std::string_view text) {
  PyObject* decoded = PyUnicode_DecodeUTF8(text.data(), text.size(), kErrorHandler);
  if (decoded == nullptr) throw nb::python_error();
  return nb::steal<nb::str>(decoded);
}

nb::bytes EncodeText(nb::handle text) {
  PyObject* encoded = PyUnicode_AsEncodedString(text.ptr(), "utf-8", kErrorHandler);
  if (encoded == nullptr) throw nb::python_error();
  return nb::steal<nb::bytes>(encoded);
}

std::string_view ViewBytes(const nb::bytes& bytes) { return {bytes.c_str(), bytes.size()}; }

LabelColumn MakeTextColumn(const nb::str& name, std::string type, const nb::list& texts) {
  LabelColumn column(std::string(ViewBytes(EncodeText(name))), std::move(type));
  for (const nb::handle text : texts) {
    std::string_view utf8;
    if (nb::try_cast(text, utf8)) {
      column.Append(utf8);
    } else {
      column.Append(ViewBytes(EncodeText(text)));
    }
  }
  return column;
}

LabelColumn MakeIntegerColumn(const nb::str& name, std::string type, const IntegerArray& numbers) {
  LabelColumn column(std::string(ViewBytes(EncodeText(name))), std::move(type));
  for (const int64_t number : std::span(numbers.data(), numbers.size())) {
    const fmt::format_int text(number);
    column.Append({text.data(), text.size()});
  }
  return column;
}

nb::list GetTexts(const LabelColumn& column) {
  nb::list texts;
  for (size_t row = 0; row < column.GetRowCount(); ++row) {
    texts.append(DecodeText(column.GetLabel(row)));
  }
  Unwrap(column.VerifyChecksums());
  return texts;
}

nb::dict GetSkipReasons(const RowLabels& labels) {
  nb::dict reasons;
  Unwrap(labels.skipped_rows.VisitRows([&](const client::SkippedRow& row) {
    reasons[nb::int_(row.row_index)] = DecodeText(row.reason);
    return absl::OkStatus();
  }));
  return reasons;
}

void CreateRowLabels(RowLabels* self, std::vector<LabelColumn> columns,
                     const std::map<uint64_t, std::string>& skip_reasons) {
  RowLabels labels{std::move(columns)};
  for (const auto& [row_index, reason] : skip_reasons) {
    Unwrap(labels.skipped_rows.Append(row_index, reason));
  }
  new (self) RowLabels(std::move(labels));
}

void BindLabels(nb::module_& module) {
  nb::class_<LabelColumn>(module, "LabelColumn")
      .def_static("from_texts", MakeTextColumn)
      .def_static("from_integers", MakeIntegerColumn)
      .def_prop_ro("name", [](const LabelColumn& self) { return DecodeText(self.GetName()); })
      .def_prop_ro("type", &LabelColumn::GetType)
      .def("get_texts", GetTexts);
  nb::class_<RowLabels>(module, "RowLabels")
      .def("__init__", CreateRowLabels)
      .def_ro("columns", &RowLabels::columns)
      .def_rw("may_skip_rows", &RowLabels::may_skip_rows)
      .def_ro("unknown_category_counts", &RowLabels::unknown_category_counts)
      .def_prop_ro("skip_reasons", GetSkipReasons);
  module.def("match_columns", [](const Texts& names, const Texts& labels, const Texts& others) {
    return Unwrap(client::MatchColumns(names, labels, others));
  });
  module.def("count_matching_columns", [](const Texts& names, const Texts& labels) {
    return client::CountMatchingColumns(names, labels);
  });
  module.def("check_column_order",
             [](const Texts& labels) { Unwrap(client::CheckColumnOrder(labels)); });
}

}  // namespace

void BindBatches(nb::module_& module) {
  BindLabels(module);
  nb::class_<Batch>(module, "Batch")
      .def_prop_ro("job_id", [](const Batch& self) { return self.GetHeader().job_id(); })
      .def_prop_ro("record_count",
                   [](const Batch& self) { return self.GetHeader().record_count(); })
      .def_prop_ro("generation",
                   [](const Batch& self) { return self.GetHeader().identity().generation(); });
  nb::class_<MemoryBatch, Batch>(module, "MemoryBatch")
      .def_static(
          "load",
          [](const std::filesystem::path& path) {
            return Unwrap(MemoryBatch::Load(*Unwrap(client::OpenBatchFile(path))));
          },
          ReleaseGil())
      .def_static(
          "merge",
          [](const std::vector<MemoryBatch>& batches) {
            return Unwrap(MemoryBatch::Merge(batches));
          },
          ReleaseGil())
      .def(
          "save",
          [](const MemoryBatch& self, const std::filesystem::path& path) {
            Unwrap(client::WriteBatchFile(self, path));
          },
          ReleaseGil())
      .def("__getstate__",
           [](const MemoryBatch& self) {
             const std::string content = Unwrap(client::SerializeBatch(self));
             return nb::bytes(content.data(), content.size());
           })
      .def("__setstate__", [](MemoryBatch& self, const nb::bytes& content) {
        new (&self) MemoryBatch(Unwrap(client::ParseBatch(std::string(ViewBytes(content)))));
      });
}

}  // namespace keylease::python
