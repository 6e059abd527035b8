"""The C++ library in programs that share state with it."""

import os
import subprocess
from pathlib import Path

import pytest
from isolated_cluster import KnownIssueError
from test_known_issues import mark_known_issue
from test_node_faults import SOURCE_DIRECTORY

import keylease

BUILD_DIRECTORY = Path(os.environ.get("KEYLEASE_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build"))
LIBRARY_PATH = BUILD_DIRECTORY / "src/api/libkeylease.so"
LINK_OPTIONS = ("-Wl,--no-as-needed", LIBRARY_PATH, f"-Wl,-rpath,{LIBRARY_PATH.parent}")

pytestmark = pytest.mark.skipif(not LIBRARY_PATH.exists(), reason=f"{LIBRARY_PATH} is not built")

STATIC_OBJECT_PROGRAM = r"""
#include <keylease/client.h>
#include <optional>
#include <thread>

struct BufferedScorer {
  ~BufferedScorer() { FlushRecords(); }
  void FlushRecords() { client.Run("offset", keylease::Table{.columns = {"x"}, .rows = {{0.5}}}); }
  keylease::Client client;
};

int main(int, char** arguments) {
  static std::optional<BufferedScorer> scorer;
  scorer.emplace(keylease::Client(arguments[1]));
  scorer->FlushRecords();
  std::thread([&] {
    thread_local std::optional<BufferedScorer> thread_scorer;
    thread_scorer.emplace(keylease::Client(arguments[1]));
    thread_scorer->FlushRecords();
  }).join();
}
"""
GENERATED_CODE_PROGRAM = r"""
#include <keylease/client.h>
#include "keylease/v1/common.pb.h"

int main(int, char** arguments) {
  keylease::Client(arguments[1]).Run("offset", keylease::Table{.columns = {"x"}, .rows = {{0.5}}});
  keylease::v1::Error error;
  error.set_code("OK");
  return error.GetDescriptor()->full_name() != "keylease.v1.Error" ||
         error.ShortDebugString() != "code: \"OK\"";
}
"""
PLUGIN = r"""
#include <keylease/client.h>

extern "C" void CreateScorer(const char* home, int timeout_us) {
  try {
    const keylease::Client client(home);
    client.CreateScorer(
        "offset", {std::chrono::steady_clock::now() + std::chrono::microseconds(timeout_us)});
  } catch (const keylease::Error&) {
  }
}
"""
PLUGIN_HOST = r"""
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>

int main(int argument_count, char** arguments) {
  static const bool cleans_up = argument_count > 4;
  std::atexit([] {
    usleep(100000);
    std::printf("last handler, ");
  });
  OPENSSL_init_ssl(0, nullptr);
  OPENSSL_atexit([] { std::printf("cleanup, "); });
  std::atexit([] {
    if (cleans_up) OPENSSL_cleanup();
    std::printf("first handler, ");
  });
  void* const plugin = dlopen(arguments[1], RTLD_NOW);
  if (plugin == nullptr) return 2;
  const auto function = reinterpret_cast<void (*)(const char*, int)>(dlsym(plugin, "CreateScorer"));
  if (!cleans_up) function(arguments[2], std::atoi(arguments[3]));
  return 7;
}
"""
OPENSSL_DEPENDENCY = r"""
#include <openssl/ssl.h>
#include <cstdio>

[[gnu::constructor]] static void InitializeOpenSsl() {
  OPENSSL_init_ssl(0, nullptr);
  OPENSSL_atexit([] { std::printf("cleanup, "); });
}
"""
DESTRUCTOR_PLUGIN = r"""
#include <cstdio>

[[gnu::destructor]] static void FlushLog() { std::printf("destructor, "); }
"""
LOADER_PROGRAM = r"""
#include <dlfcn.h>

int main(int, char** arguments) {
  return dlopen(arguments[1], RTLD_NOW) && dlopen(arguments[2], RTLD_NOW) ? 7 : 2;
}
"""


@pytest.fixture
def home(client):
    x = keylease.Input("x", columns=["x"], minimum=0, maximum=1)
    client.register_circuit(keylease.Circuit.from_outputs("offset", {"y": x + 1}))
    client.generate_keys("small")
    return client.home


def compile_program(path, source, *options):
    source_path = path.with_suffix(".cc")
    source_path.write_text(source)
    command = ["g++", "-std=c++20", f"-I{SOURCE_DIRECTORY}/include", source_path, "-o", path]
    subprocess.run([*command, *options], check=True)
    return path


def expect_no_crash(*command, exit_status=0):
    """Return the output. A use of freed memory can end with any signal, or hang."""
    command = ["prlimit", "--core=0", *command]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert process.returncode == exit_status, process
    return process.stdout


def test_destructors_of_static_and_thread_local_objects_run_a_job(home, tmp_path):
    program = compile_program(tmp_path / "program", STATIC_OBJECT_PROGRAM, *LINK_OPTIONS)
    expect_no_crash(program, home)


def test_program_links_the_library_and_its_own_generated_code(home, tmp_path):
    # gateway.proto imports this file, which compiles much faster.
    protoc_options = (f"-I{SOURCE_DIRECTORY}/proto", f"--cpp_out={tmp_path}")
    subprocess.run(["protoc", *protoc_options, "keylease/v1/common.proto"], check=True)
    options = (f"-I{tmp_path}", tmp_path / "keylease/v1/common.pb.cc", "-lprotobuf")
    program = compile_program(tmp_path / "program", GENERATED_CODE_PROGRAM, *LINK_OPTIONS, *options)
    expect_no_crash(program, home)


def test_program_that_loads_the_library_after_openssl_exits_during_a_handshake(home, tmp_path):
    plugin = compile_program(tmp_path / "plugin", PLUGIN, "-shared", "-fPIC", *LINK_OPTIONS)
    host = compile_program(tmp_path / "host", PLUGIN_HOST, "-lssl", "-lcrypto")
    for timeout_us in range(0, 5000, 250):
        output = expect_no_crash(host, plugin, home, str(timeout_us), exit_status=7)
        assert output == "first handler, last handler, "
    # The program's own call of OPENSSL_cleanup still runs and returns.
    output = expect_no_crash(host, plugin, home, "0", "--clean-up", exit_status=7)
    assert output == "cleanup, first handler, last handler, "


@pytest.fixture
def output_with_openssl_dependency(tmp_path):
    """The output of a program whose dependency initializes OpenSSL before `main`."""
    options = ("-shared", "-fPIC")
    dependency = compile_program(
        tmp_path / "dependency", OPENSSL_DEPENDENCY, *options, "-lssl", "-lcrypto"
    )
    plugin = compile_program(tmp_path / "plugin", DESTRUCTOR_PLUGIN, *options)
    host = compile_program(tmp_path / "host", LOADER_PROGRAM, "-Wl,--no-as-needed", dependency)
    return expect_no_crash(host, LIBRARY_PATH, plugin, exit_status=7)


def test_exit_runs_the_destructors_of_other_libraries(output_with_openssl_dependency):
    assert "destructor, " in output_with_openssl_dependency


@mark_known_issue("library-shares-process-state", strict=True)
def test_exit_skips_the_cleanup_if_a_dependency_initialized_openssl(output_with_openssl_dependency):
    if "cleanup, " in output_with_openssl_dependency:
        raise KnownIssueError("OPENSSL_cleanup ran although gRPC's threads may still use OpenSSL")
