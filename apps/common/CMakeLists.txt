find_library(CSV_LIBRARY csv REQUIRED)

keylease_add_library(command_line keylease_client CLI11::CLI11 ${CSV_LIBRARY})
target_compile_definitions(keylease_command_line PRIVATE KEYLEASE_VERSION="${PROJECT_VERSION}")
