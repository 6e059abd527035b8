# Built only for the wheel, by scikit-build-core. See pyproject.toml.
if(NOT SKBUILD)
  return()
endif()

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS bindings/*.cc)
nanobind_add_module(_core NB_SUPPRESS_WARNINGS ${sources})
keylease_set_target_options(_core)
target_compile_definitions(_core PRIVATE KEYLEASE_VERSION="${PROJECT_VERSION}")
target_link_libraries(_core PRIVATE keylease_operator)
target_link_options(_core PRIVATE LINKER:--exclude-libs,ALL)

install(TARGETS _core DESTINATION keylease COMPONENT python)
install(TARGETS keylease keylease-bench keyleased DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
