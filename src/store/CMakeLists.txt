add_subdirectory(client)
add_subdirectory(disk)
add_subdirectory(replica)
