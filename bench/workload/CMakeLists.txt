keylease_add_library(workload keylease_migration)

# An installed program knows the scenarios by name.
file(GLOB scenario_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bench/scenarios/*.json)
keylease_embed_files(keylease_workload built_in_scenarios.inc ${scenario_files})
file(GLOB model_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/models/*.json)
keylease_embed_files(keylease_workload converted_models.inc ${model_files})
