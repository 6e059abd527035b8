if(NOT TARGET keylease_compiler)
  return()
endif()

keylease_add_library(client keylease_common keylease_ckks keylease_compiler)
set_source_files_properties(sampling.cc key_generator.cc PROPERTIES COMPILE_OPTIONS -O3)
