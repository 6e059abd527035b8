cmake_minimum_required(VERSION 3.16)
project(risk_score LANGUAGES CXX)

find_package(keylease 0.5 REQUIRED)
add_executable(risk_score risk_score.cc)
target_link_libraries(risk_score PRIVATE keylease::client)
