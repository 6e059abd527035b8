add_subdirectory(workload)
if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/engine/CMakeLists.txt)
  add_subdirectory(engine)
endif()
