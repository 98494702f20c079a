<?php
// A page of a shop, which sorts 200 products and renders them.
$products = [];
for ($i = 0; $i < 200; $i++) $products["item" . ($i * 7919 + $_GET["site"]) % 200] = ["name" => str_repeat("x", $i % 40) . " & $i", "price" => $i];
ksort($products);
$page = "";
$total = 0;
foreach ($products as $key => $product) {
    $page .= sprintf("<li id=%s>%s: %d</li>\n", $key, htmlspecialchars(ucfirst($product["name"])), $product["price"]);
    $total += $product["price"];
}
echo substr_count($page, "<li"), " products cost $total at site ", $_GET["site"], ".";
