<#import "layout.ftlh" as layout>
<@layout.page title=article.title>
  <h1>${article.title?cap_first}</h1>
  <p>${article.minutesToRead()?string["0.0"]} minutes
  <#list article.tags?sort>in <#items as tag><a href="/tags/${tag?url}">${tag?upper_case}</a><#sep>, </#items></#list></p>
  <#list article.headings()>
    <ol><#items as heading><li class="${heading?item_parity}">${heading?counter}. ${heading}</li></#items></ol>
  </#list>
  ${article.body.html()?no_esc}
</@layout.page>
